# Cohorts that dispute their objects go to one host
