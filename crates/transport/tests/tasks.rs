//! A panic in a task that nobody waits for.

use std::os::unix::process::ExitStatusExt;
use std::process::Command;

const IS_CHILD: &str = "CHOLLA_TEST_IS_CHILD";
const SIGABRT: i32 = 6;

/// The test runs itself again in a child process, which has the task.
#[tokio::test]
async fn a_panic_in_a_vital_task_ends_the_process() {
    if std::env::var_os(IS_CHILD).is_some() {
        return drop(transport::spawn_vital(async { panic!("a fault in a task") }).await);
    }
    let script = r#"ulimit -c 0; exec "$0" --nocapture"#;
    let mut child = Command::new("sh");
    child.args(["-c", script]).arg(std::env::current_exe().unwrap()).env(IS_CHILD, "yes");
    let ended = child.output().unwrap();
    assert_eq!(ended.status.signal(), Some(SIGABRT));
    assert!(String::from_utf8_lossy(&ended.stderr).contains("a fault in a task"));
}
