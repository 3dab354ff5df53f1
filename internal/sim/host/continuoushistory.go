package host

// noteContinuous is called after every sum and reply of an honest home that may serve a continuous product.
func (l *lane) noteContinuous(*site) {}
