# UNTESTED: this has never been built, for want of a container engine. See README.md.
# From the repository's root: docker build -f deploy/Dockerfile -t baton .

FROM maven:3-eclipse-temurin-25 AS build
WORKDIR /opt/baton
COPY . .
RUN bin/release && mkdir /release && tar -xzf target/release/baton-*.tar.gz -C /release --strip-components=1

# A whole JDK, since Baton compiles applications from source.
FROM eclipse-temurin:25-jdk
COPY --from=build /release /opt/baton
# Nodes then start in about half the time, which is most of an outage after a loss of power.
RUN /opt/baton/bin/baton aot
RUN useradd --system --uid 10001 baton && install -d -o baton /data
USER 10001
ENV PATH=/opt/baton/bin:$PATH
VOLUME /data
EXPOSE 8080
ENTRYPOINT ["baton"]
CMD ["--help"]
