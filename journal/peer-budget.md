# One budget for each peer
