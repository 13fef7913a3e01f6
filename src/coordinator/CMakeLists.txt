ferry_layer(coordinator USES protocol)
