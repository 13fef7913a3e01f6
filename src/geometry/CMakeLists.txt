ferry_layer(geometry USES base APART .)
