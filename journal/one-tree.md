# One tree over the regions where they lie
