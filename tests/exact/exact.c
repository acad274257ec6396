/* The Gaussian log-likelihood, generalized least squares and kriging to about 30 digits.
 *
 * Whatever is done n^2 or n^3 times is in double-double arithmetic: a number is the unevaluated sum of two doubles.
 * The rest is in IEEE quadruple precision. Compile with -ffp-contract=off, or the error terms are optimized away.
 */
#define __STDC_WANT_IEC_60559_TYPES_EXT__
#include <math.h>
#include <stdlib.h>

typedef _Float128 quad;
#define PI (4 * atanf128(1))

/* ---- Double-double arithmetic ---- */

typedef struct { double hi, lo; } pair;

static pair split(quad x) { return (pair){(double)x, (double)(x - (double)x)}; }
static quad join(pair x) { return (quad)x.hi + x.lo; }

static inline pair two_sum(double a, double b) {
    double sum = a + b, part = sum - a;
    return (pair){sum, (a - (sum - part)) + (b - part)};
}

static inline pair add(pair a, pair b) {
    pair high = two_sum(a.hi, b.hi);
    return two_sum(high.hi, high.lo + (a.lo + b.lo));
}

static inline pair subtract(pair a, pair b) { return add(a, (pair){-b.hi, -b.lo}); }

static inline pair multiply(pair a, pair b) {
    double product = a.hi * b.hi;
    return two_sum(product, fma(a.lo, b.hi, fma(a.hi, b.lo, fma(a.hi, b.hi, -product))));
}

static inline pair root(pair a) {
    double first = sqrt(a.hi);
    return two_sum(first, (fma(-first, first, a.hi) + a.lo) / (2 * first));
}

/* A vector is kept as two arrays, padded with zeros to a multiple of LANES, so that the compiler can vectorize. */
#define LANES 16
typedef struct { double *hi, *lo; } vector;

static long padded(long length) { return (length + LANES - 1) / LANES * LANES; }
static pair get(vector v, long i) { return (pair){v.hi[i], v.lo[i]}; }
static void put(vector v, long i, pair x) { v.hi[i] = x.hi, v.lo[i] = x.lo; }

static vector zeros(long length) {
    double *both = calloc(2 * padded(length), sizeof(double));
    return (vector){both, both + padded(length)};
}

/* One of the vectors must be zero from `length` to the end of its padding. */
static pair dot(vector a, vector b, long length) {
    double hi[LANES] = {0}, lo[LANES] = {0};
    for (long start = 0; start < length; start += LANES) {
#pragma omp simd
        for (int lane = 0; lane < LANES; lane++) {
            long i = start + lane;
            double product = a.hi[i] * b.hi[i];
            double error = fma(a.lo[i], b.hi[i], fma(a.hi[i], b.lo[i], fma(a.hi[i], b.hi[i], -product)));
            pair sum = two_sum(hi[lane], product);
            hi[lane] = sum.hi, lo[lane] += sum.lo + error;
        }
    }
    for (int lane = 1; lane < LANES; lane++) {
        pair sum = two_sum(hi[0], hi[lane]);
        hi[0] = sum.hi, lo[0] += sum.lo + lo[lane];
    }
    return two_sum(hi[0], lo[0]);
}

/* ---- The Matern covariance ----
 *
 * M(x) solves x M'' + (1 - 2 nu) M' - x M = 0. We start from the asymptotic series at x = 2^TOP, and step towards
 * zero by Taylor series, which is the stable direction. Each step leaves the polynomial of one panel.
 */
#define TOP 7        /* beyond 2^TOP the correlation is below 1e-42, and taken as zero */
#define PANELS 16    /* to an octave */
#define TERMS 24     /* of a panel's polynomial */
#define STEP_TERMS 80

typedef struct {
    quad smoothness, x, value, slope; /* where the stepping has got to; the slope is x M'(x) */
    long count;
    pair (*panels)[TERMS];
} matern;

static quad bessel_k_far_out(quad order, quad x) {
    quad term = 1, sum = 1;
    for (int k = 1; k < STEP_TERMS; k++) sum += term *= (4 * order * order - (2 * k - 1) * (2 * k - 1)) / (8 * k * x);
    return sqrtf128(PI / (2 * x)) * expf128(-x) * sum;
}

static matern new_matern(quad variance, quad nu) {
    quad x = 1 << TOP, scale = variance * powf128(2, 1 - nu) / tgammaf128(nu) * powf128(x, nu);
    return (matern){nu, x, scale * bessel_k_far_out(nu, x), -x * scale * bessel_k_far_out(nu - 1, x), 0, NULL};
}

/* The series of M(x (1 + t)) in t. */
static void taylor(const matern *m, quad *a, int terms) {
    a[0] = m->value, a[1] = m->slope;
    for (int k = 0; k + 2 < terms; k++) {
        quad source = m->x * m->x * (a[k] + (k ? a[k - 1] : 0));
        a[k + 2] = (source - (k + 1) * (k + 1 - 2 * m->smoothness) * a[k + 1]) / ((k + 1) * (k + 2));
    }
}

static double centre_of(long panel) { return 1 - (panel % PANELS + 0.5) / (2 * PANELS); }

static void add_panel(matern *m) {
    quad a[STEP_TERMS], centre = centre_of(m->count), x = ldexpf128(centre, TOP - m->count / PANELS), t = x / m->x - 1;
    taylor(m, a, STEP_TERMS);
    quad value = 0, derivative = 0, power = 1;
    for (int k = STEP_TERMS - 1; k >= 0; k--) derivative = derivative * t + value, value = value * t + a[k];
    m->x = x, m->value = value, m->slope = derivative * (1 + t);
    taylor(m, a, TERMS);
    m->panels = realloc(m->panels, (m->count + 1) * sizeof *m->panels);
    for (int k = 0; k < TERMS; k++, power *= centre) m->panels[m->count][k] = split(a[k] / power);
    m->count++;
}

static pair matern_at(matern *m, pair x) {
    int exponent;
    double mantissa = frexp(x.hi, &exponent);
    if (exponent > TOP) return (pair){0, 0};
    long panel = (long)(TOP - exponent) * PANELS + (2 * PANELS - 1 - (int)(2 * PANELS * mantissa));
    while (m->count <= panel) add_panel(m);
    pair offset = two_sum(mantissa - centre_of(panel), ldexp(x.lo, -exponent)), sum = {0, 0};
    for (int k = TERMS - 1; k >= 0; k--) {
        pair term = m->panels[panel][k];
        double product = sum.hi * offset.hi;
        double error = fma(sum.lo, offset.hi, fma(sum.hi, offset.lo, fma(sum.hi, offset.hi, -product)));
        sum = two_sum(product, term.hi);
        sum.lo += error + term.lo;
    }
    return two_sum(sum.hi, sum.lo);
}

/* Replaces each distance over range by its correlation. */
void correlate(double smoothness, long count, long double *x) {
    matern m = new_matern(1, smoothness);
    for (long i = 0; i < count; i++) {
        pair value = x[i] == 0 ? (pair){1, 0} : matern_at(&m, (pair){(double)x[i], (double)(x[i] - (double)x[i])});
        x[i] = (long double)value.hi + value.lo;
    }
    free(m.panels);
}

typedef struct { pair axis[3]; } point;

static point place(const double *coordinates, int geographic) {
    if (!geographic) return (point){{{coordinates[0], 0}, {coordinates[1], 0}, {coordinates[2], 0}}};
    quad lon = PI / 180 * coordinates[0], lat = PI / 180 * coordinates[1], radius = 6371, ring = radius * cosf128(lat);
    return (point){{split(ring * cosf128(lon)), split(ring * sinf128(lon)), split(radius * sinf128(lat))}};
}

static pair covariance(matern *m, double variance, pair inverse_range, const point *a, const point *b) {
    pair square = {0, 0};
    for (int axis = 0; axis < 3; axis++) {
        pair gap = multiply(subtract(a->axis[axis], b->axis[axis]), inverse_range);
        square = add(square, multiply(gap, gap));
    }
    return square.hi == 0 ? (pair){variance, 0} : matern_at(m, root(square));
}

/* ---- The Cholesky factor ---- */

#define GROUP 8 /* rows that are solved together, so that each row of the factor is fetched once for them all */
#define THREADED_FROM 2500

/* A row of the matrix, or a right-hand side. `given` is consumed as `solved` is filled from the left. */
typedef struct { vector given, solved; } row;

static void solve_columns(row *rows, long count, const row *lower, const pair *inverse_pivots, long from, long to) {
#pragma omp parallel for schedule(dynamic) if (to >= THREADED_FROM && count > GROUP)
    for (long first = 0; first < count; first += GROUP)
        for (long j = from; j < to; j++)
            for (long i = first; i < first + GROUP && i < count; i++) {
                pair rest = subtract(get(rows[i].given, j), dot(rows[i].solved, lower[j].solved, j));
                put(rows[i].solved, j, multiply(rest, inverse_pivots[j]));
            }
}

typedef struct {
    long rows, stations, terms, new_sites, geographic;
    double variance, range, smoothness, nugget;
    const double *coordinates; /* three for each station, and then for each new site */
    const long *station_of;    /* for each row */
    const double *columns;     /* the terms of the mean and then the values, each over all rows */
    const double *new_terms;   /* the terms of the mean at each new site */
    const double *noise;       /* the known variance of each row, beside the nugget */
} problem;

typedef struct {
    long double *logliks;    /* at the estimates, and restricted (REML) */
    long double *estimates;  /* one for each term */
    long double *triangle;   /* R with R'R = X'inv(Sigma)X, by rows */
    long double *means, *variances;
} answer;

/* Modified Gram-Schmidt on `count` columns. The last is only projected, which leaves it as the residual. */
static void orthogonalize(quad *columns, long length, long count, quad *r) {
    for (long j = 0; j < count; j++) {
        quad *column = columns + j * length;
        for (long k = 0; k <= j; k++) {
            quad *other = columns + k * length, product = 0;
            for (long i = 0; i < length; i++) product += other[i] * column[i];
            r[k * count + j] = k < j ? product : sqrtf128(product);
            for (long i = 0; i < length; i++)
                if (k < j) column[i] -= product * other[i];
                else if (j < count - 1) column[i] /= r[j * count + j];
        }
    }
}

/* The variance of a row's error. One that is zero is taken as far too small to matter. */
static quad noise_of(const problem *p, long i) { return fmaxf128((quad)p->nugget + p->noise[i], 1e-1000f128); }

/* Rows at one station are reduced to their average, weighted by precision, and to their
 * departures from it, which are independent of everything else. Returns 0 if Sigma is not positive definite. */
int solve(const problem *p, const answer *out) {
    long n = p->stations, width = p->terms + 1, sides = width + p->new_sites, length = n + p->rows;
    int definite = 1;
    matern m = new_matern(p->variance, p->smoothness);
    pair inverse_range = split(1 / (quad)p->range), *inverse_pivots = calloc(n, sizeof(pair));
    point *points = calloc(n + p->new_sites, sizeof(point));
    long *best = calloc(n, sizeof(long)), *noiseless = calloc(n, sizeof(long)); /* each station's most precise row */
    quad *precisions = calloc(n, sizeof(quad));
    row *lower = calloc(n + sides, sizeof(row)), *right = lower + n;
    quad *white = calloc(width * length, sizeof(quad)), *plain = calloc(width * p->rows, sizeof(quad));
    quad r[width * width], plain_r[width * width], estimates[width];
    quad logdet = 0;

    for (long i = 0; i < n + p->new_sites; i++) points[i] = place(p->coordinates + 3 * i, p->geographic);
    for (long i = 0; i < p->rows; i++) {
        long j = p->station_of[i];
        if (!precisions[j] || noise_of(p, i) < noise_of(p, best[j])) best[j] = i;
        if (p->nugget + p->noise[i] == 0 && noiseless[j]++) definite = 0;
        precisions[j] += 1 / noise_of(p, i);
        logdet += logf128(noise_of(p, i));
    }
    for (long first = 0, end; first < n && definite; first = end) {
        end = first + 16 * GROUP < n ? first + 16 * GROUP : n;
        for (long i = first; i < end; i++) {
            lower[i] = (row){zeros(i + 1), zeros(i + 1)};
            for (long j = 0; j < i; j++) put(lower[i].given, j, covariance(&m, p->variance, inverse_range, points + i, points + j));
        }
        solve_columns(lower + first, end - first, lower, inverse_pivots, 0, first);
        for (long i = first; i < end && definite; i++) {
            solve_columns(lower + i, 1, lower, inverse_pivots, first, i);
            quad pivot = p->variance + 1 / precisions[i] - join(dot(lower[i].solved, lower[i].solved, i));
            definite = pivot > 1e-28 * p->variance;
            inverse_pivots[i] = split(1 / sqrtf128(pivot));
            logdet += logf128(pivot * precisions[i]);
            free(lower[i].given.hi), lower[i].given.hi = NULL;
        }
    }
    if (!definite) goto done;

    for (long k = 0; k < sides; k++) right[k] = (row){zeros(n), zeros(n)};
    for (long k = 0; k < width; k++) {
        quad *averages = white + k * length, *departures = averages + n, *column = plain + k * p->rows;
        for (long i = 0; i < p->rows; i++) column[i] = p->columns[k * p->rows + i];
        /* Both are measured from the most precise row, whose own departure may be tiny. */
        for (long i = 0; i < p->rows; i++) {
            long j = p->station_of[i];
            departures[i] = column[i] - column[best[j]];
            averages[j] += departures[i] / noise_of(p, i) / precisions[j];
        }
        for (long i = 0; i < p->rows; i++) departures[i] = (departures[i] - averages[p->station_of[i]]) / sqrtf128(noise_of(p, i));
        for (long j = 0; j < n; j++) put(right[k].given, j, split(column[best[j]] + averages[j]));
    }
    for (long k = 0; k < p->new_sites; k++)
        for (long j = 0; j < n; j++) put(right[width + k].given, j, covariance(&m, p->variance, inverse_range, points + n + k, points + j));
    solve_columns(right, sides, lower, inverse_pivots, 0, n);

    for (long k = 0; k < width; k++)
        for (long j = 0; j < n; j++) white[k * length + j] = join(get(right[k].solved, j));
    orthogonalize(white, length, width, r);
    orthogonalize(plain, p->rows, width, plain_r);
    quad information = 0;
    for (long k = p->terms - 1; k >= 0; k--) {
        information += 2 * logf128(r[k * width + k] / plain_r[k * width + k]);
        estimates[k] = r[k * width + p->terms];
        for (long j = k + 1; j < p->terms; j++) estimates[k] -= r[k * width + j] * estimates[j];
        out->estimates[k] = estimates[k] /= r[k * width + k];
        for (long j = k; j < p->terms; j++) out->triangle[k * p->terms + j] = r[k * width + j];
    }
    quad quadratic = r[width * width - 1] * r[width * width - 1], deviance = p->rows * logf128(2 * PI) + logdet + quadratic;
    out->logliks[0] = -deviance / 2;
    out->logliks[1] = -(deviance + information - p->terms * logf128(2 * PI)) / 2;

    for (long k = 0; k < width; k++)
        for (long j = 0; j < n; j++) put(right[k].solved, j, split(white[k * length + j]));
    for (long site = 0; site < p->new_sites; site++) {
        vector cross = right[width + site].solved;
        quad mean = join(dot(cross, right[p->terms].solved, n)), variance = p->variance - join(dot(cross, cross, n));
        quad whitened_terms[width];
        for (long k = 0; k < p->terms; k++) {
            whitened_terms[k] = p->new_terms[site * p->terms + k];
            mean += whitened_terms[k] * estimates[k];
            for (long j = 0; j < k; j++) whitened_terms[k] -= r[j * width + k] * whitened_terms[j];
            whitened_terms[k] /= r[k * width + k];
            quad doubt = whitened_terms[k] - join(dot(cross, right[k].solved, n));
            variance += doubt * doubt;
        }
        out->means[site] = mean, out->variances[site] = variance;
    }

done:
    for (long i = 0; i < n + sides; i++) free(lower[i].given.hi), free(lower[i].solved.hi);
    free(lower), free(white), free(plain), free(best), free(noiseless), free(precisions), free(points), free(inverse_pivots), free(m.panels);
    return definite;
}
