module network

go 1.26.0
