name: Release

on:
  push:
    tags: ["v*"]

permissions:
  contents: read

jobs:
  build:
    strategy:
      matrix:
        runner: [ubuntu-24.04, ubuntu-24.04-arm]
    runs-on: ${{ matrix.runner }}
    steps:
      - uses: actions/checkout@v4
      - uses: PyO3/maturin-action@v1
        with:
          working-directory: clients/python
          manylinux: "2_28"
          args: --release --out ../../dist
      - run: scripts/test-install "$PWD"/dist/*.whl
      - name: Pack the wheel's program by itself
        run: |
          unzip -j dist/*.whl '*/scripts/cholla'
          tar -czf "dist/cholla-$GITHUB_REF_NAME-linux-$(uname -m).tar.gz" cholla LICENSE-* deploy
      - uses: actions/upload-artifact@v4
        with:
          name: ${{ matrix.runner }}
          path: dist

  from-source:
    runs-on: ubuntu-24.04
    steps:
      - uses: actions/checkout@v4
      - uses: dtolnay/rust-toolchain@stable
      - run: scripts/test-install "git+file://$PWD#subdirectory=clients/python"

  publish:
    needs: [build, from-source]
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          merge-multiple: true
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --notes "CHANGELOG.md has the upgrade steps." ./*
        env:
          GH_TOKEN: ${{ github.token }}
