ferry_layer(bake USES scene PUBLIC TBB::tbb)
