ferry_layer(geometry USES base PRIVATE embree3)
