# Plain topics as bytes, and crowds of producers in blocks
