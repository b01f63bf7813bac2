/* Two shapes of product in the field of expert_field.h, which need fewer reductions than its own.
 *
 * A `Factor` multiplies many elements. A `Total` adds up to 256 products, and is reduced once.
 * The elements that they take are `loose`: a part is any number up to 3P + 7. */
#include "../../model/native/expert_field.h"

/* value * 2^bits, below 2^62 */
TARGET SHOAL_INLINE Lanes rotated(Lanes value, unsigned bits) {
    return (value << bits & P) + (value >> (61 - bits));
}

TARGET SHOAL_INLINE Field loose_minus(Field x, Field y) {
    return (Field){x.real + 2 * P - y.real, x.imaginary + 2 * P - y.imaginary};
}

#ifdef ADD_LOW /* ADD_LOW and ADD_HIGH(total, a, b) add one half of the product of two numbers' low 52 bits \
                */

#define ADD_PRODUCT ADD_LOW /* of two numbers below 2^32, if it is below 2^52 */

/* A number, and that times 2^32, each with its bits from the 52nd on. */
typedef struct {
    Lanes whole[2], top[2];
} Multiples;

TARGET SHOAL_INLINE Multiples multiples_of(Lanes value) {
    const Lanes raised = rotated(value, 32);
    return (Multiples){{value, raised}, {value >> 52, raised >> 52}};
}

/* base + a x + b y */
TARGET SHOAL_INLINE Lanes add_multiples(Lanes base, const Multiples *a, Lanes x, const Multiples *b,
                                        Lanes y) {
    const Lanes xs[] = {x & UINT32_MAX, x >> 32}, ys[] = {y & UINT32_MAX, y >> 32};
    Lanes high = in_all_lanes(0);
    for (size_t i = 0; i < 2; i++) {
        base = ADD_LOW(ADD_LOW(base, a->whole[i], xs[i]), b->whole[i], ys[i]);
        high = ADD_HIGH(ADD_HIGH(high, a->whole[i], xs[i]), b->whole[i], ys[i]);
        high = ADD_LOW(ADD_LOW(high, a->top[i], xs[i]), b->top[i], ys[i]);
    }
    return shrink(base + rotated(high, 52));
}

/* In units of 1, 2^52 and 2^104. */
typedef struct {
    Lanes low, middle, high;
} Limbs;

TARGET SHOAL_INLINE Limbs add_product(Limbs sum, Lanes x, Lanes y) {
    const Lanes x_top = x >> 52, y_top = y >> 52;
    return (Limbs){ADD_LOW(sum.low, x, y), ADD_LOW(ADD_LOW(ADD_HIGH(sum.middle, x, y), x, y_top), x_top, y),
                   ADD_LOW(ADD_HIGH(ADD_HIGH(sum.high, x, y_top), x_top, y), x_top, y_top)};
}

TARGET SHOAL_INLINE Lanes join_limbs(Limbs sum) {
    return shrink(sum.low + rotated(sum.middle, 52) + rotated(sum.high, 104 - 61));
}

#elif defined(MULTIPLY_SIGNED) /* as MULTIPLY_HALVES, for halves with a sign */

/* A number, and that times 2^32, in limbs of 30 and 31 bits that may be negative. */
typedef struct {
    Lanes low[2], high[2];
} Multiples;

TARGET SHOAL_INLINE Multiples multiples_of(Lanes value) {
    Multiples m;
    for (size_t i = 0; i < 2; i++, value = shrink(rotated(value, 32))) {
        const Lanes centred = shrink(value + P / 2) - P / 2;
        m.high[i] = (centred + (1 << 29)) >> 30, m.low[i] = centred - (m.high[i] << 30);
    }
    return m;
}

/* base + a x + b y. The multiples of P outweigh the products, which may be negative. */
TARGET SHOAL_INLINE Lanes add_multiples(Lanes base, const Multiples *a, Lanes x, const Multiples *b, Lanes y) {
    const uint64_t carry = UINT64_C(1) << 31;
    const Lanes xs[] = {x, (x + carry) >> 32}, ys[] = {y, (y + carry) >> 32};
    Lanes low = base + 2 * P, high = in_all_lanes(4 * P);
    for (size_t i = 0; i < 2; i++) {
        low += MULTIPLY_SIGNED(a->low[i], xs[i]) + MULTIPLY_SIGNED(b->low[i], ys[i]);
        high += MULTIPLY_SIGNED(a->high[i], xs[i]) + MULTIPLY_SIGNED(b->high[i], ys[i]);
    }
    return shrink(low + rotated(high, 30));
}

/* Of each third of one number with each half of the other. */
typedef struct {
    Lanes each[3][2];
} Limbs;

TARGET SHOAL_INLINE Limbs add_product(Limbs sum, Lanes x, Lanes y) {
    const uint64_t third = (1 << 21) - 1;
    const Lanes xs[] = {x & third, x >> 21 & third, x >> 42}, ys[] = {y, y >> 32};
    SHOAL_UNROLL_ALL for (size_t i = 0; i < 6; i++) sum.each[i / 2][i % 2] += MULTIPLY_HALVES(xs[i / 2], ys[i % 2]);
    return sum;
}

TARGET SHOAL_INLINE Lanes join_limbs(Limbs sum) {
    Lanes total = in_all_lanes(0);
    SHOAL_UNROLL_ALL for (unsigned i = 0; i < 6; i++)
        total += shrink(rotated(sum.each[i / 2][i % 2], (i / 2 * 21 + i % 2 * 32) % 61));
    return shrink(total);
}

#endif

#ifndef ADD_PRODUCT
#define ADD_PRODUCT(total, a, b) ((total) + MULTIPLY_HALVES(a, b))
#endif

#if defined(ADD_LOW) || defined(MULTIPLY_SIGNED)

typedef struct {
    Multiples real, imaginary, negated_imaginary;
} Factor;

TARGET SHOAL_INLINE Factor factor_of(Field x) {
    return (Factor){multiples_of(x.real), multiples_of(x.imaginary), multiples_of(negative(x.imaginary))};
}

TARGET SHOAL_INLINE Field plus_times(Field base, const Factor *f, Field loose) {
    return (Field){add_multiples(base.real, &f->real, loose.real, &f->negated_imaginary, loose.imaginary),
                   add_multiples(base.imaginary, &f->imaginary, loose.real, &f->real, loose.imaginary)};
}

/* Karatsuba's three products. */
typedef struct {
    Limbs real, imaginary, both;
} Total;

TARGET SHOAL_INLINE Total accumulate(Total total, Field x, Field y) {
    return (Total){add_product(total.real, x.real, y.real),
                   add_product(total.imaginary, x.imaginary, y.imaginary),
                   add_product(total.both, x.real + x.imaginary, y.real + y.imaginary)};
}

TARGET SHOAL_INLINE Field value_of(Total total) {
    const Lanes real = join_limbs(total.real), imaginary = join_limbs(total.imaginary);
    return (Field){shrink(real + 2 * P - imaginary),
                   shrink(join_limbs(total.both) + 4 * P - real - imaginary)};
}

#else

typedef Field Factor, Total;

TARGET SHOAL_INLINE Field tight(Field loose) { return (Field){shrink(loose.real), shrink(loose.imaginary)}; }
TARGET SHOAL_INLINE Factor factor_of(Field x) { return x; }
TARGET SHOAL_INLINE Field plus_times(Field base, const Factor *f, Field x) {
    return plus(base, times(*f, tight(x)));
}
TARGET SHOAL_INLINE Total accumulate(Total total, Field x, Field y) {
    return plus(total, times(tight(x), tight(y)));
}
TARGET SHOAL_INLINE Field value_of(Total total) { return total; }

#endif

static uint64_t multiply_residues(uint64_t a, uint64_t b) {
    const unsigned __int128 product = (unsigned __int128)a * b;
    return reduce(((uint64_t)product & P) + (uint64_t)(product >> 61));
}

/* Of a single element: its conjugate over its norm. */
TARGET static Field inverse(Field x) {
    const uint64_t norm = reduce(lane_of(two_products(x.real, x.real, x.imaginary, x.imaginary), 0));
    uint64_t power = 1; /* norm^(P - 2) */
    for (unsigned bit = 61; bit--;) {
        power = multiply_residues(power, power);
        if ((P - 2) >> bit & 1) power = multiply_residues(power, norm);
    }
    return scaled((Field){x.real, negative(x.imaginary)}, in_all_lanes(power));
}
