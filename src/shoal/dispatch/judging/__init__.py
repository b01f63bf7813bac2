"""What becomes of a result: it is checked, fenced and credited."""
