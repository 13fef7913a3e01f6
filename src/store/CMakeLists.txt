ferry_layer(store USES net render)
