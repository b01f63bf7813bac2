/* The emulated card's orders, which card/hashed.py specifies. Python's lock is not held meanwhile.
 * Only the lab runs this, on its own engines' orders, so their numbers are not checked. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <stdint.h>
#include <string.h>

enum { WINDOWS = 1 << 20, PICKS = 1 << 12, PAGE = 64, PANEL = 16, PICK_BYTES = 6, NEVER = -1000 };
enum { WHOLE, UNCHECKED, DAMAGED }; /* A copy of a page, at one depth. */
enum { FOLLOW_ITSELF = -4, DRAFT_HEAD, FOLLOW_MODEL, HEAD };

typedef struct {
    int32_t arena, stage, first, slot, rows, position, logits, urgency;
} Order;

typedef struct {
    char *start;
    Py_ssize_t stride;
} Rows;

typedef struct {
    Rows tokens, tables, hidden, expert_output, routed, pages, logits, states, copies;
} Arena;

typedef struct {
    int layers, dense_layers, hidden, top_k, vocab, key_width, easy_below;
    float scale;
    Rows values, picks, logits, bias;
} Trunk;

static void *row_of(Rows rows, Py_ssize_t index) { return rows.start + index * rows.stride; }

static uint64_t mix(uint64_t bits) {
    bits += 0x9E3779B97F4A7C15u;
    bits = (bits ^ bits >> 30) * 0xBF58476D1CE4E5B9u;
    bits = (bits ^ bits >> 27) * 0x94D049BB133111EBu;
    return bits ^ bits >> 31;
}

static uint64_t embed(const Arena *arena, int slot, int position) {
    return mix((uint64_t) * (int32_t *)row_of(arena->tokens, slot) << 32 | (uint64_t)position);
}

static uint64_t add_experts(const Trunk *trunk, const Arena *arena, int slot, uint64_t state) {
    const uint64_t *words = row_of(arena->expert_output, slot);
    enum { WAYS = 8 }; /* Sums of running sums give each word its factor, with no multiplication in the loop. */
    uint64_t sums[WAYS] = {0}, later[WAYS] = {0};
    for (int i = trunk->hidden / 2 - WAYS; i >= 0; i -= WAYS)
        for (int way = 0; way < WAYS; way++) later[way] += sums[way], sums[way] += words[i + way];
    for (int way = 0; way < WAYS; way++) state += 2 * WAYS * later[way] + (2 * way + 1) * sums[way];
    return mix(state);
}

typedef struct {
    uint16_t *pairs; /* A position's are PANEL apart, */
    float *scales;   /* and its two scales PAGE. */
} Entry;

static Entry entry_at(const Trunk *trunk, const Arena *arena, const Order *order, int depth, int position) {
    const int32_t *table = row_of(arena->tables, order->first);
    const int width = trunk->key_width, at = position % PAGE;
    char *stretch = (char *)row_of(arena->pages, table[position / PAGE]) + depth * PAGE * (width + 8);
    uint16_t *pairs = (uint16_t *)stretch + at / PANEL * (width / 2) * PANEL + at % PANEL;
    return (Entry){pairs, (float *)(stretch + PAGE * width) + at};
}

static const char *keys_of(const Trunk *trunk, uint64_t state) {
    return row_of(trunk->values, mix(state >> 16) % WINDOWS);
}

static int is_whole(const Trunk *trunk, Entry entry) {
    uint64_t state = 0;
    for (int i = 0; i < 2; i++) {
        const float scale = entry.scales[i * PAGE];
        if (signbit(scale) || !(scale < 1 << 24) || scale != (float)(uint32_t)scale) return 0;
        state = state << 24 | (uint32_t)scale;
    }
    const char *keys = keys_of(trunk, state << 16);
    int differs = 0;
    for (int i = 0; i < trunk->key_width / 2; i++) differs |= memcmp(entry.pairs + i * PANEL, keys + 2 * i, 2);
    return !differs;
}

/* Of the pages before an order, at the depths that it reads. It checks each new copy once. */
static uint64_t count_damaged(const Trunk *trunk, const Arena *arena, const Order *order) {
    const int32_t *table = row_of(arena->tables, order->first);
    const int last = trunk->dense_layers + order->stage;
    uint64_t damaged = 0;
    for (int first = 0; order->stage >= 0 && first < order->position; first += PAGE)
        for (int depth = order->stage ? last : 0; depth <= last; depth++) {
            uint8_t *copy = (uint8_t *)row_of(arena->copies, table[first / PAGE]) + depth;
            if (*copy == UNCHECKED) {
                int whole = 1;
                for (int at = first; whole && at < first + PAGE && at < order->position; at++)
                    whole = is_whole(trunk, entry_at(trunk, arena, order, depth, at));
                *copy = whole ? WHOLE : DAMAGED;
            }
            damaged += *copy == DAMAGED;
        }
    return damaged;
}

static uint64_t attend(const Trunk *trunk, const Arena *arena, const Order *order, int depth, int position,
                       uint64_t state) {
    const Entry own = entry_at(trunk, arena, order, depth, position);
    const char *keys = keys_of(trunk, state);
    for (int i = 0; i < trunk->key_width / 2; i++) memcpy(own.pairs + i * PANEL, keys + 2 * i, 2);
    own.scales[0] = (float)(state >> 40);
    own.scales[PAGE] = (float)(state >> 16 & 0xFFFFFF);
    const int earlier[] = {position ? position - 1 : 0, (int)((state >> 20) % (uint64_t)(position + 1))};
    for (int i = 0; i < 2; i++) {
        const Entry seen = entry_at(trunk, arena, order, depth, earlier[i]);
        const uint64_t pair = seen.pairs[(state >> 32) % (uint64_t)(trunk->key_width / 2) * PANEL];
        state = mix(state + ((uint64_t)seen.scales[0] << 40 | (uint64_t)seen.scales[PAGE] << 16 | pair));
    }
    return state;
}

static void route(const Trunk *trunk, const Arena *arena, int slot, int layer, uint64_t state) {
    char *row = row_of(arena->routed, slot);
    const uint16_t count = (uint16_t)trunk->top_k;
    const size_t size = (size_t)trunk->top_k * PICK_BYTES;
    memcpy(row, &trunk->scale, 4);
    memcpy(row + 4, row_of(trunk->values, state % WINDOWS), (size_t)trunk->hidden);
    memcpy(row + 4 + trunk->hidden, &count, 2);
    memcpy(row + 6 + trunk->hidden, (char *)row_of(trunk->picks, layer) + (state >> 32) % PICKS * size, size);
}

static void score(const Trunk *trunk, float *logits, uint64_t key, uint64_t state) {
    const float *window = row_of(trunk->logits, key % WINDOWS), *bias = row_of(trunk->bias, 0);
    for (int i = 0; i < trunk->vocab; i++) logits[i] = window[i] + bias[i];
    logits[trunk->vocab - 1] = NEVER - (float)(state >> 20 & 0x7FFFFF);
}

static void move_row(const Trunk *trunk, const Arena *arena, const Order *order, int row, uint64_t damaged) {
    const int slot = order->slot + row, position = order->position + row, stage = order->stage;
    uint64_t *states = row_of(arena->states, slot), *hidden = row_of(arena->hidden, slot); /* Now, first. */
    if (!stage) states[0] = states[1] = embed(arena, slot, position);
    uint64_t state = damaged + (stage ? add_experts(trunk, arena, slot, states[0]) : states[0]);
    if (stage >= 0) {
        const int last = trunk->dense_layers + stage;
        for (int depth = stage ? last : 0; depth <= last; depth++)
            state = attend(trunk, arena, order, depth, position, state);
        route(trunk, arena, slot, stage, states[0] = state);
    } else if (stage == HEAD || stage == DRAFT_HEAD) {
        const uint64_t real = state >> 48 < (uint64_t)trunk->easy_below ? states[1] : state;
        score(trunk, row_of(arena->logits, order->logits + row), stage == HEAD ? real : hidden[0], state);
    } else {
        state = attend(trunk, arena, order, trunk->dense_layers + trunk->layers, position, state);
        if (row + 1 < order->rows) return;
        route(trunk, arena, slot, trunk->layers, state);
        memset(hidden, 0, (size_t)trunk->hidden * sizeof(float));
        hidden[0] = embed(arena, slot, position + 1);
    }
}

static int as_rows(PyObject *view, void *rows) {
    if (!PyMemoryView_Check(view)) return PyErr_BadArgument();
    const Py_buffer *buffer = PyMemoryView_GET_BUFFER(view);
    *(Rows *)rows = (Rows){buffer->buf, buffer->strides[0]};
    return 1;
}

static int as_arena(PyObject *views, Arena *a) {
    Rows *parts[] = {&a->tokens, &a->tables, &a->hidden, &a->expert_output, &a->routed,
                     &a->pages,  &a->logits, &a->states, &a->copies};
    const Py_ssize_t count = sizeof parts / sizeof *parts;
    if (!views || !PyTuple_Check(views) || PyTuple_GET_SIZE(views) != count) return PyErr_BadArgument();
    for (Py_ssize_t i = 0; i < count; i++)
        if (!as_rows(PyTuple_GET_ITEM(views, i), parts[i])) return 0;
    return 1;
}

PyObject *run_card(PyObject *Py_UNUSED(module), PyObject *args) {
    Trunk t;
    PyObject *views;
    const Order *orders;
    Py_ssize_t size;
    if (!PyArg_ParseTuple(args, "(iiiiiiifO&O&O&O&)O!y#", &t.layers, &t.dense_layers, &t.hidden, &t.top_k,
                          &t.vocab, &t.key_width, &t.easy_below, &t.scale, as_rows, &t.values, as_rows,
                          &t.picks, as_rows, &t.logits, as_rows, &t.bias, &PyDict_Type, &views, &orders, &size))
        return NULL;
    const size_t count = (size_t)size / sizeof(Order);
    Arena *arenas = PyMem_New(Arena, count);
    if (!arenas) return PyErr_NoMemory();
    for (size_t i = 0; i < count && !PyErr_Occurred(); i++) {
        PyObject *number = PyLong_FromLong(orders[i].arena);
        if (number) as_arena(PyDict_GetItem(views, number), arenas + i);
        Py_XDECREF(number);
    }
    if (!PyErr_Occurred()) {
        PyThreadState *saved = PyEval_SaveThread();
        for (size_t i = 0; i < count; i++) {
            const uint64_t damaged = count_damaged(&t, arenas + i, orders + i);
            for (int row = 0; row < orders[i].rows; row++) move_row(&t, arenas + i, orders + i, row, damaged);
        }
        PyEval_RestoreThread(saved);
    }
    PyMem_Free(arenas);
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}
