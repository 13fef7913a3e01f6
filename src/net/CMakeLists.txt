ferry_layer(net USES base)
