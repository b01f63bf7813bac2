/* What the files of shoal.model._trunk_kernels share. They check every size, so the kernels need not. */
#pragma once
#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include "trunk.h"

#define TRUNK_CAPSULE "shoal.trunk"

/* Raises BadInput, unless an error is set already. Returns false. */
bool trunk_refuse(const char *message);

PyObject *trunk_bind(PyObject *module, PyObject *args);
PyObject *trunk_copy_rows(PyObject *module, PyObject *args);
