"""One module for each group of promises."""
