# Cheaper storage, with deletion and expiry
