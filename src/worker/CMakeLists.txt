ferry_layer(worker USES protocol)
