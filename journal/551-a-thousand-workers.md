# A thousand workers

## The questions

This engine has run 1,000 workers only in the simulator, where code costs nothing. One host cannot hold that many JVMs. Forty of eight cores, with 25 workers each, must answer these:

1. Does such a cluster form, and stay formed while every JVM compiles?
2. Does it sell 100,000 a second, and pass the audit through a kill?
3. Where does its time go?
