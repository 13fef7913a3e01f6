ferry_layer(worker USES protocol APART "reuse|trace")
