ferry_layer(harbor USES bake)
