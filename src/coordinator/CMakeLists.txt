ferry_layer(coordinator USES protocol page PUBLIC Boost::headers PRIVATE PkgConfig::deflate PkgConfig::prometheus)
# -O3 takes longer to compile, and gains the leader little (journal/build-time.md).
target_compile_options(ferry_coordinator PRIVATE -O2)
