/* Times ScaLAPACK's dense Cholesky, the peer that Cholla is measured against.
 *
 *   pdpotrf N BLOCK GRID_ROWS   factors an N x N covariance matrix and prints the seconds
 *   pdpotrf                     prints the dgemm rate of all ranks at once: the dense limit
 */
#include <math.h>
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

void Cblacs_get(int, int, int *);
void Cblacs_gridinit(int *, const char *, int, int);
void Cblacs_gridinfo(int, int *, int *, int *, int *);
int numroc_(int *, int *, int *, int *, int *);
void descinit_(int *, int *, int *, int *, int *, int *, int *, int *, int *, int *);
void pdpotrf_(const char *, int *, double *, int *, int *, int *, int *);
void dgemm_(const char *, const char *, int *, int *, int *, double *, double *, int *, double *,
            int *, double *, double *, int *);

static void fail(const char *why) {
    fprintf(stderr, "pdpotrf: %s\n", why);
    MPI_Abort(MPI_COMM_WORLD, 1);
}

static double *allocate(size_t count) {
    double *values = malloc((count + 1) * sizeof(double));
    if (!values) fail("out of memory");
    return values;
}

static double synchronized_time(void) {
    MPI_Barrier(MPI_COMM_WORLD);
    return MPI_Wtime();
}

/* The benchmark's medium case, on a low-discrepancy set of sites in the unit square. */
static double covariance(const double *x, const double *y, int i, int j) {
    double dx = x[i] - x[j], dy = y[i] - y[j];
    return exp(-sqrt(dx * dx + dy * dy) / 0.1) + (i == j ? 0.05 : 0);
}

static int global_index(int local, int block, int place, int places) {
    return (local / block * places + place) * block + local % block;
}

static double factor_seconds(int n, int block, int grid_rows, int ranks) {
    int grid, grid_cols = ranks / grid_rows, row, col, zero = 0, one = 1, info, layout[9];
    Cblacs_get(-1, 0, &grid);
    Cblacs_gridinit(&grid, "Row", grid_rows, grid_cols);
    Cblacs_gridinfo(grid, &grid_rows, &grid_cols, &row, &col);
    int rows = numroc_(&n, &block, &row, &zero, &grid_rows);
    int cols = numroc_(&n, &block, &col, &zero, &grid_cols);
    int stride = rows > 0 ? rows : 1;
    descinit_(layout, &n, &n, &block, &block, &zero, &zero, &grid, &stride, &info);

    double *x = allocate(n), *y = allocate(n), *a = allocate((size_t)stride * cols);
    for (int i = 0; i < n; i++) {
        x[i] = fmod(i * 0.7548776662466927, 1);
        y[i] = fmod(i * 0.5698402909980532, 1);
    }
    for (int c = 0; c < cols; c++) {
        int j = global_index(c, block, col, grid_cols);
        for (int r = 0; r < rows; r++) {
            int i = global_index(r, block, row, grid_rows);
            a[(size_t)c * stride + r] = i >= j ? covariance(x, y, i, j) : 0;
        }
    }
    double began = synchronized_time();
    pdpotrf_("L", &n, a, &one, &one, layout, &info);
    if (info != 0) fail("the factorization failed");
    return synchronized_time() - began;
}

/* Each rank's best of several products, summed: generous to the limit, so harsh on us. */
static double product_gflops(void) {
    int n = 2048;
    size_t size = (size_t)n * n;
    double *a = allocate(3 * size), one = 1, best = 0, total;
    for (size_t i = 0; i < 3 * size; i++) a[i] = 1.0 / (1 + i % 97);
    for (int repeat = 0; repeat < 6; repeat++) {
        double began = synchronized_time();
        dgemm_("N", "T", &n, &n, &n, &one, a, &n, a + size, &n, &one, a + 2 * size, &n);
        best = fmax(best, 2e-9 * size * n / (MPI_Wtime() - began));
    }
    MPI_Allreduce(&best, &total, 1, MPI_DOUBLE, MPI_SUM, MPI_COMM_WORLD);
    return total;
}

int main(int argc, char **argv) {
    int rank, ranks;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    if (argc != 1 && argc != 4) fail("usage: pdpotrf [N BLOCK GRID_ROWS]");
    double figure = argc == 1 ? product_gflops()
                              : factor_seconds(atoi(argv[1]), atoi(argv[2]), atoi(argv[3]), ranks);
    if (rank == 0) printf("%f\n", figure);
    return MPI_Finalize();
}
