//! Serves the metrics over HTTP. The shared TCP server limits each client's connections, and `hyper` handles each one.

use crate::serial_thread::serialize_calls;
use hyper::header::CONTENT_TYPE;
use hyper::{Method, Request, Response, StatusCode, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use quorumloop_configuration::server::start_server;
use std::io;
use std::net::TcpListener;

const REQUEST_SIZE_MAX: usize = 8192;

/// Answers `GET /metrics` until the process exits.
pub fn serve_metrics(
    listeners: Vec<TcpListener>,
    format_body: impl Fn() -> String + Send + Sync + 'static,
) -> io::Result<()> {
    let format_body = serialize_calls("exposition", move |()| format_body())?;
    start_server("metrics", listeners, move |connection| {
        let answer_request = |request: Request<_>| {
            let (status, body) = match (request.method(), request.uri().path()) {
                (&Method::GET, "/metrics") => (StatusCode::OK, format_body(())),
                _ => (StatusCode::NOT_FOUND, "Use /metrics\n".into()),
            };
            std::future::ready(
                Response::builder().status(status).header(CONTENT_TYPE, prometheus::TEXT_FORMAT).body(body),
            )
        };
        connection.stream.set_nonblocking(true)?;
        tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
            let (stream, mut http) =
                (TokioIo::new(tokio::net::TcpStream::from_std(connection.stream)?), http1::Builder::new());
            http.keep_alive(false).half_close(true).max_buf_size(REQUEST_SIZE_MAX);
            let exchange = http.serve_connection(stream, service_fn(answer_request));
            Ok(tokio::time::timeout_at(connection.deadline.into(), exchange).await??)
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::{Read, Write};
    use std::net::TcpStream;

    #[test]
    fn each_request_gets_its_status_and_an_incomplete_one_times_out() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        serve_metrics(vec![listener], || "x".repeat(100_000)).unwrap();
        let send_request = |request: &str| {
            let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
            stream.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
            stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut response)).unwrap();
            response
        };
        let response = send_request("GET /metrics?name=x HTTP/1.1\r\n\r\n");
        assert!(response.starts_with("HTTP/1.1 200") && response.ends_with(&"x".repeat(100_000)));
        assert!(send_request("GET / HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
        assert!(send_request("no request\r\n\r\n").starts_with("HTTP/1.1 400"));
        assert_eq!(send_request("GET /metrics HTTP/1.1\r\n"), "");
    }
}
