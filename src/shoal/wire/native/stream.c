/* shoal.wire._stream: a WebSocket's bytes, between its socket and its frames. _stream.pyi says what it does.
 *
 * It trusts no byte that it reads. TLS is the standard library's, which gets one whole record at a time. */
#include <Python.h>
#include <structmember.h>

#include <poll.h>
#include <stdbool.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/uio.h>

enum {
    RECORD_HEADER = 5,
    MOST_PLAIN = 1 << 14, /* in a record */
    MOST_RECORD = RECORD_HEADER + MOST_PLAIN + 2048,
    READ_BYTES = 4 * MOST_RECORD,
    READS_A_TURN = 4,
    RECORDS_A_WRITE = 16,
    MOST_HEAD = 1 << 14,
    MOST_HEADER = 14,
    MOST_CONTROL = 125,
    MOST_AWAITED = 48 << 10, /* More would make Linux resize the socket's window. */
    FIN = 0x80,
    RESERVED = 0x70,
    CONTROL = 0x08,
    WHOLE_BINARY = FIN | 0x02,
    MASKED = 0x80,
};
enum { RAW = -1, HEAD = -2, HELD = -3, TLS_SPOKE = -4, MALFORMED = -5, TOO_LONG = -6, ENDED = -7 };

typedef struct {
    PyObject_HEAD
    int file, awaited; /* the socket wakes us once it has so many bytes */
    char is_client, is_blocked, is_deaf, has_head;
    Py_ssize_t most_bytes, told_bytes;
    uint64_t mask_seed;
    double came_at;
    PyObject *give, *decrypt, *encrypt, *take; /* TLS's, or None */
    uint8_t *record;                           /* the start of one, or NULL */
    size_t record_bytes;
    uint8_t header[MOST_HEADER];
    size_t header_bytes;
    PyObject *payload; /* the head or the frame that is being filled, or NULL */
    size_t filled;
} Stream;

static PyObject *want_read, *ssl_error, *most_plain;

static size_t big_endian(const uint8_t *bytes, size_t count) {
    uint64_t number = 0;
    for (size_t i = 0; i < count; i++) number = number << 8 | bytes[i];
    return number > PY_SSIZE_T_MAX ? PY_SSIZE_T_MAX : number;
}

/* `at` is the first byte's place in its frame. */
static void copy_masked(uint8_t *restrict to, const uint8_t *restrict from, size_t size, const uint8_t *mask,
                        size_t at) {
    uint8_t turned[8];
    uint64_t wide, word;
    for (size_t i = 0; i < 8; i++) turned[i] = mask[(at + i) % 4];
    memcpy(&wide, turned, 8);
    for (size_t i = 0; i < size / 8; i++) {
        memcpy(&word, from + 8 * i, 8);
        word ^= wide;
        memcpy(to + 8 * i, &word, 8);
    }
    for (size_t i = size / 8 * 8; i < size; i++) to[i] = from[i] ^ turned[i % 8];
}

/* Calls method(first, view), or method(view). It must not keep the view. */
static PyObject *call_with(PyObject *method, PyObject *first, const uint8_t *data, size_t size, int access) {
    PyObject *arguments[] = {first, PyMemoryView_FromMemory((char *)data, (Py_ssize_t)size, access)};
    if (!arguments[1]) return NULL;
    PyObject *result = PyObject_Vectorcall(method, arguments + !first, first ? 2 : 1, NULL);
    Py_DECREF(arguments[1]);
    return result;
}

/* Reading. These return false only with an exception. */

/* Takes over the reference. */
static bool tell(PyObject *news, int kind, PyObject *value) {
    PyObject *item = kind == WHOLE_BINARY ? value : Py_BuildValue("iN", kind, value);
    const bool done = item && !PyList_Append(news, item);
    Py_XDECREF(item);
    return done;
}

static bool give_up(Stream *s, PyObject *news, int kind, PyObject *value) {
    s->is_deaf = true;
    return tell(news, kind, Py_NewRef(value));
}

static bool hand_over(Stream *s, PyObject *news, int kind) {
    PyObject *payload = s->payload;
    s->payload = NULL, s->header_bytes = s->filled = 0;
    return tell(news, kind, payload);
}

static bool take_head(Stream *s, PyObject *news, const uint8_t **next, const uint8_t *end) {
    if (!s->payload && !(s->payload = PyBytes_FromStringAndSize(NULL, MOST_HEAD))) return false;
    char *head = PyBytes_AS_STRING(s->payload);
    while (*next < end) {
        if (s->filled == MOST_HEAD) return give_up(s, news, TOO_LONG, Py_None);
        head[s->filled++] = (char)*(*next)++;
        if (s->filled >= 4 && !memcmp(head + s->filled - 4, "\r\n\r\n", 4)) {
            s->has_head = true;
            return !_PyBytes_Resize(&s->payload, (Py_ssize_t)s->filled) && hand_over(s, news, HEAD);
        }
    }
    return true;
}

static size_t length_bytes(const Stream *s) {
    const unsigned length = s->header[1] & ~MASKED;
    return length == 127 ? 8 : length == 126 ? 2 : 0;
}

static size_t header_size(const Stream *s) {
    return s->header_bytes < 2 ? 2 : 2 + length_bytes(s) + (s->header[1] & MASKED ? 4 : 0);
}

static bool take_header(Stream *s, PyObject *news, const uint8_t **next, const uint8_t *end) {
    while (s->header_bytes < header_size(s)) {
        if (*next == end) return true;
        s->header[s->header_bytes++] = *(*next)++;
    }
    const unsigned first = s->header[0];
    const size_t size = length_bytes(s) ? big_endian(s->header + 2, length_bytes(s)) : s->header[1] & 0x7fu;
    const bool is_bad_control = first & CONTROL && (size > MOST_CONTROL || !(first & FIN));
    const bool is_from_client = s->header[1] & MASKED;
    if (first & RESERVED || is_bad_control || is_from_client == s->is_client)
        return give_up(s, news, MALFORMED, Py_None);
    if (size > (size_t)s->most_bytes) return give_up(s, news, TOO_LONG, Py_None);
    return (s->payload = PyBytes_FromStringAndSize(NULL, (Py_ssize_t)size));
}

static size_t lacking(const Stream *s) {
    return s->has_head && s->payload ? (size_t)PyBytes_GET_SIZE(s->payload) - s->filled : 0;
}

static bool take_plain(Stream *s, PyObject *news, const uint8_t *next, const uint8_t *end) {
    if (!s->has_head && !take_head(s, news, &next, end)) return false;
    while (next < end && !s->is_deaf) {
        if (!s->payload && !take_header(s, news, &next, end)) return false;
        if (!s->payload) break;
        uint8_t *to = (uint8_t *)PyBytes_AS_STRING(s->payload) + s->filled;
        const size_t size = Py_MIN(lacking(s), (size_t)(end - next));
        if (s->is_client) memcpy(to, next, size);
        else copy_masked(to, next, size, s->header + s->header_bytes - 4, s->filled);
        next += size, s->filled += size;
        if (!lacking(s) && !hand_over(s, news, s->header[0])) return false;
    }
    return true;
}

static bool take_tls_error(Stream *s, PyObject *news) {
    if (PyErr_ExceptionMatches(want_read)) return PyErr_Clear(), tell(news, TLS_SPOKE, Py_NewRef(Py_None));
    if (!PyErr_ExceptionMatches(ssl_error)) return false;
    PyObject *type, *error, *traceback;
    PyErr_Fetch(&type, &error, &traceback);
    PyErr_NormalizeException(&type, &error, &traceback);
    const bool done = give_up(s, news, ENDED, error);
    Py_XDECREF(type);
    Py_XDECREF(error);
    Py_XDECREF(traceback);
    return done;
}

static bool take_record(Stream *s, PyObject *news, const uint8_t *record, size_t size) {
    uint8_t plain[MOST_PLAIN];
    PyObject *result = call_with(s->give, NULL, record, size, PyBUF_READ);
    if (!result) return false;
    Py_DECREF(result);
    result = call_with(s->decrypt, most_plain, plain, sizeof plain, PyBUF_WRITE);
    if (!result) return take_tls_error(s, news);
    const size_t count = PyLong_AsSize_t(result);
    Py_DECREF(result);
    if (count > sizeof plain) return PyErr_Format(PyExc_ValueError, "TLS read more than it was asked for");
    return count ? take_plain(s, news, plain, plain + count) : give_up(s, news, ENDED, Py_None);
}

static size_t record_size(const uint8_t *record) { return RECORD_HEADER + big_endian(record + 3, 2); }

/* Takes the whole records, and keeps the start of the next. */
static bool take_records(Stream *s, PyObject *news, const uint8_t *next, const uint8_t *end) {
    for (; end - next >= RECORD_HEADER && !s->is_deaf; next += record_size(next)) {
        if (next[0] < 20 || next[0] > 23 || record_size(next) > MOST_RECORD) /* TLS has four kinds. */
            return give_up(s, news, ENDED, Py_None);
        if (record_size(next) > (size_t)(end - next)) break;
        if (!take_record(s, news, next, record_size(next))) return false;
    }
    if (next == end || s->is_deaf) return true;
    if (!(s->record = PyMem_Malloc((size_t)(end - next)))) return PyErr_NoMemory();
    memcpy(s->record, next, s->record_bytes = (size_t)(end - next));
    return true;
}

static void drop_record(Stream *s) {
    PyMem_Free(s->record);
    s->record = NULL, s->record_bytes = 0;
}

static ssize_t receive_dated(Stream *s, uint8_t *buffer, size_t size) {
    struct timeval came;
    _Alignas(struct cmsghdr) char control[CMSG_SPACE(sizeof came)];
    struct msghdr message = {.msg_iov = &(struct iovec){buffer, size}, .msg_iovlen = 1,
                             .msg_control = control, .msg_controllen = sizeof control};
    const ssize_t got = recvmsg(s->file, &message, MSG_DONTWAIT);
    const struct cmsghdr *note = got > 0 ? CMSG_FIRSTHDR(&message) : NULL;
    s->came_at = 0;
    if (note && note->cmsg_level == SOL_SOCKET && note->cmsg_type == SCM_TIMESTAMP) {
        memcpy(&came, CMSG_DATA(note), sizeof came);
        s->came_at = (double)came.tv_sec + 1e-6 * (double)came.tv_usec;
    }
    return got;
}

/* Sets `is_full` if the socket may have more. */
static bool receive(Stream *s, PyObject *news, bool *is_full) {
    uint8_t buffer[READ_BYTES];
    const size_t kept = s->record_bytes;
    const ssize_t got = receive_dated(s, buffer + kept, sizeof buffer - kept);
    *is_full = got == (ssize_t)(sizeof buffer - kept);
    if (got < 0 && (errno == EAGAIN || errno == EINTR)) return true;
    if (got <= 0) return give_up(s, news, ENDED, Py_None);
    if (s->is_deaf) return true;
    if (s->decrypt == Py_None) return take_plain(s, news, buffer, buffer + got);
    if (kept) memcpy(buffer, s->record, kept);
    drop_record(s);
    return take_records(s, news, buffer, buffer + kept + got);
}

/* An uplink delivers a result in dozens of packets. The headers say how much more must come before anything
 * can be done, so the socket need not wake us for less. journal/a-rows-bytes.md has the figures. */
static void await_the_rest(Stream *s) {
#ifdef __linux__
    const size_t kept = s->record_bytes;
    const size_t needed = Py_MAX(lacking(s), kept >= RECORD_HEADER ? record_size(s->record) : 0);
    const int awaited = needed > kept ? (int)Py_MIN(needed - kept, MOST_AWAITED) : 1;
    if (awaited != s->awaited && !setsockopt(s->file, SOL_SOCKET, SO_RCVLOWAT, &awaited, sizeof awaited))
        s->awaited = awaited;
#endif
}

static bool tell_held(Stream *s, PyObject *news) {
    const Py_ssize_t held = s->has_head && s->payload ? PyBytes_GET_SIZE(s->payload) : 0;
    if (held == s->told_bytes || (held < s->told_bytes && s->told_bytes < s->most_bytes / 4)) return true;
    return tell(news, HELD, PyLong_FromSsize_t(s->told_bytes = held));
}

/* uvloop wakes us only once for a socket's error, and bytes may stand before it. */
static bool has_failed(const Stream *s) {
    struct pollfd asked = {s->file, 0, 0};
    return poll(&asked, 1, 0) > 0 && asked.revents & POLLERR;
}

static PyObject *stream_read(Stream *s, PyObject *Py_UNUSED(nothing)) {
    PyObject *news = PyList_New(0);
    bool is_well = news, is_full = true;
    for (int reads = 0; is_well && is_full && reads < READS_A_TURN && !PyList_GET_SIZE(news); reads++)
        is_well = receive(s, news, &is_full);
    if (is_well && !s->is_deaf && has_failed(s)) is_well = give_up(s, news, ENDED, Py_None);
    s->is_deaf |= !is_well;
    if (s->is_deaf) {
        drop_record(s);
        Py_CLEAR(s->payload);
    }
    await_the_rest(s);
    if (!is_well || !tell_held(s, news)) Py_CLEAR(news);
    return news;
}

/* Writing. */

typedef struct {
    PyObject *records[RECORDS_A_WRITE];
    struct iovec spans[RECORDS_A_WRITE];
    int count;
    PyObject *unsent; /* a bytearray, or NULL */
} Batch;

static void empty(Batch *batch) {
    while (batch->count) Py_DECREF(batch->records[--batch->count]);
}

/* A socket that has failed counts as full, so its error is met where the rest is sent. */
static bool send_batch(Stream *s, Batch *batch) {
    const ssize_t result = s->is_blocked ? 0 : writev(s->file, batch->spans, batch->count);
    size_t sent = result < 0 ? 0 : (size_t)result;
    for (const struct iovec *span = batch->spans; span < batch->spans + batch->count; span++) {
        const size_t done = Py_MIN(sent, span->iov_len), rest = span->iov_len - done;
        sent -= done;
        if (!rest) continue;
        s->is_blocked = true;
        if (!batch->unsent && !(batch->unsent = PyByteArray_FromStringAndSize(NULL, 0))) return false;
        const Py_ssize_t size = PyByteArray_GET_SIZE(batch->unsent);
        if (PyByteArray_Resize(batch->unsent, size + (Py_ssize_t)rest)) return false;
        memcpy(PyByteArray_AS_STRING(batch->unsent) + size, (char *)span->iov_base + done, rest);
    }
    empty(batch);
    return true;
}

/* Up to a record's worth, and whatever else TLS has to say. */
static bool add_record(Stream *s, Batch *batch, const uint8_t *plain, size_t size) {
    const bool is_plain = s->encrypt == Py_None;
    if (!is_plain && size) {
        PyObject *result = call_with(s->encrypt, NULL, plain, size, PyBUF_READ);
        const bool is_whole = result && PyLong_AsSize_t(result) == size;
        Py_XDECREF(result);
        if (!is_whole) return !PyErr_Occurred() && PyErr_Format(ssl_error, "TLS took only a part of a record");
    }
    PyObject *record = is_plain ? PyBytes_FromStringAndSize((const char *)plain, (Py_ssize_t)size)
                                : PyObject_CallNoArgs(s->take);
    if (!record) return false;
    batch->records[batch->count++] = record;
    char *start;
    Py_ssize_t length;
    if (PyBytes_AsStringAndSize(record, &start, &length)) return false;
    batch->spans[batch->count - 1] = (struct iovec){start, (size_t)length};
    return batch->count < RECORDS_A_WRITE || send_batch(s, batch);
}

/* Returns its size. A client's ends with the mask. */
static size_t write_header(Stream *s, int first, size_t size, uint8_t *header) {
    const size_t count = size < 126 ? 0 : size < 1 << 16 ? 2 : 8;
    header[0] = (uint8_t)first;
    header[1] = (uint8_t)((count == 8 ? 127 : count ? 126 : size) | (s->is_client ? MASKED : 0));
    for (size_t i = 0; i < count; i++) header[2 + i] = (uint8_t)((uint64_t)size >> 8 * (count - 1 - i));
    if (!s->is_client) return 2 + count;
    s->mask_seed = s->mask_seed * UINT64_C(6364136223846793005) + 1;
    memcpy(header + 2 + count, &(uint32_t){(uint32_t)(s->mask_seed >> 32)}, 4);
    return 2 + count + 4;
}

static bool write_frame(Stream *s, Batch *batch, int first, const uint8_t *payload, size_t size) {
    uint8_t plain[MOST_PLAIN], mask[4];
    const bool is_masked = s->is_client && first != RAW;
    size_t start = first == RAW ? 0 : write_header(s, first, size, plain), at = 0;
    if (is_masked) memcpy(mask, plain + start - 4, 4);
    do {
        const size_t part = Py_MIN(size - at, MOST_PLAIN - start);
        if (is_masked) copy_masked(plain + start, payload + at, part, mask, at);
        else if (start) memcpy(plain + start, payload, part);
        if (!add_record(s, batch, is_masked || start ? plain : payload + at, start + part)) return false;
        at += part, start = 0;
    } while (at < size);
    return !batch->count || send_batch(s, batch);
}

static PyObject *stream_write(Stream *s, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "expected 2 arguments");
    const long first = PyLong_AsLong(args[0]);
    Py_buffer payload;
    if (PyErr_Occurred() || PyObject_GetBuffer(args[1], &payload, PyBUF_SIMPLE)) return NULL;
    Batch batch;
    batch.count = 0, batch.unsent = NULL;
    const bool is_well = write_frame(s, &batch, (int)first, payload.buf, (size_t)payload.len);
    empty(&batch);
    PyBuffer_Release(&payload);
    if (!is_well) Py_CLEAR(batch.unsent);
    return batch.unsent || !is_well ? batch.unsent : Py_NewRef(Py_None);
}

static PyObject *stream_new(PyTypeObject *type, PyObject *args, PyObject *Py_UNUSED(keywords)) {
    int file, is_client;
    Py_ssize_t most_bytes;
    unsigned long long seed;
    PyObject *give = Py_None, *decrypt = Py_None, *encrypt = Py_None, *take = Py_None;
    if (!PyArg_ParseTuple(args, "ipnK|OOOO", &file, &is_client, &most_bytes, &seed, &give, &decrypt, &encrypt,
                          &take))
        return NULL;
    Stream *s = (Stream *)type->tp_alloc(type, 0);
    if (!s) return NULL;
    s->file = file, s->awaited = 1, s->is_client = (char)is_client;
    s->most_bytes = Py_MAX(most_bytes, 0), s->mask_seed = seed;
    s->give = Py_NewRef(give), s->decrypt = Py_NewRef(decrypt);
    s->encrypt = Py_NewRef(encrypt), s->take = Py_NewRef(take);
    return (PyObject *)s;
}

static void stream_free(Stream *s) {
    PyObject *held[] = {s->give, s->decrypt, s->encrypt, s->take, s->payload};
    for (size_t i = 0; i < Py_ARRAY_LENGTH(held); i++) Py_XDECREF(held[i]);
    drop_record(s);
    Py_TYPE(s)->tp_free(s);
}

static PyTypeObject STREAM = {
    PyVarObject_HEAD_INIT(NULL, 0).tp_name = "shoal.wire._stream.Stream",
    .tp_basicsize = sizeof(Stream),
    .tp_new = stream_new,
    .tp_dealloc = (destructor)stream_free,
    .tp_methods = (PyMethodDef[]){{"read", (PyCFunction)stream_read, METH_NOARGS, NULL},
                                  {"write", (PyCFunction)(void (*)(void))stream_write, METH_FASTCALL, NULL},
                                  {0}},
    .tp_members = (PyMemberDef[]){{"is_blocked", T_BOOL, offsetof(Stream, is_blocked), 0, NULL},
                                  {"is_deaf", T_BOOL, offsetof(Stream, is_deaf), 0, NULL},
                                  {"came_at", T_DOUBLE, offsetof(Stream, came_at), READONLY, NULL},
                                  {0}},
};

static PyModuleDef MODULE = {PyModuleDef_HEAD_INIT, .m_name = "_stream", .m_size = -1};

#define ADD(name) PyModule_AddIntMacro(module, name)

PyMODINIT_FUNC PyInit__stream(void) {
    PyObject *ssl = PyImport_ImportModule("ssl");
    if (!ssl) return NULL;
    want_read = PyObject_GetAttrString(ssl, "SSLWantReadError");
    ssl_error = want_read ? PyObject_GetAttrString(ssl, "SSLError") : NULL;
    Py_DECREF(ssl);
    if (!ssl_error || !(most_plain = PyLong_FromLong(MOST_PLAIN))) return NULL;
    PyObject *module = PyModule_Create(&MODULE);
    if (module && (PyModule_AddType(module, &STREAM) || ADD(RAW) || ADD(HEAD) || ADD(HELD) || ADD(TLS_SPOKE) ||
                   ADD(MALFORMED) || ADD(TOO_LONG) || ADD(ENDED)))
        Py_CLEAR(module);
    return module;
}
