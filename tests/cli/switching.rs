//! The old release's side of a switch. A script stands for the next program here, and
//! `.ci/checks/staged-switch` has a real one.

use crate::{LATTICE, restores::Homes};
use lattice_api::wire::{ErrorCode, Health};
use lattice_node::{Switch, THIS_RELEASE, Wait};
use lattice_protocol::Release;

const NEXT: u16 = 77;

impl Homes {
    /// It passes its trial, and as the node it notes its process and what it was handed.
    fn stage_as(&self, node: usize, has_own_executor: bool) {
        let card = serde_json::json!({"protocol": NEXT, "messages": 9, "has_own_executor": has_own_executor});
        let run = format!("cat > handed{node}; echo $$ \"$@\" > ran{node}; exec sleep 300");
        let script =
            format!("#!/bin/sh\ncase $* in *--staging-trial) echo '{card}';; *) {run};; esac");
        self.folder.write("script", script);
        self.shell(&format!("umask 022; install -D script {node}/staged/next"));
    }

    /// Its trial runs `trial` first. As the node it only notes that it ran.
    fn stage_script(&self, node: usize, shell: &str, trial: &str) {
        let card = format!(r#"{{"protocol": {NEXT}, "messages": 9, "has_own_executor": false}}"#);
        let cases = format!("*--staging-trial) echo '{card}'; {trial};; *) touch ran{node};;");
        self.folder.write("script", format!("#!{shell}\ncase $* in {cases} esac"));
        self.shell(&format!("umask 022; install -D script {node}/staged/next"));
    }

    async fn until_logged(&self, node: usize, words: &str) {
        let has_words = || self.folder.read(&format!("log{node}")).contains(words);
        self.until(node, async |_| Some(has_words())).await;
    }

    fn stage(&self, node: usize) {
        self.stage_as(node, false);
    }

    fn start_staging(&mut self, node: usize) {
        self.shell(&format!("chmod go-w . {node}"));
        self.start_with(node, &["--staged", &format!("{node}/staged")]);
    }

    async fn until_switch(&self, node: usize, is_so: impl Fn(Option<Switch>) -> bool) {
        self.until(node, async |api| Some(is_so(api.status().await.ok()?.switch))).await;
    }

    async fn until_warned(&self, node: usize, words: &str) {
        let has_words = |warnings: Vec<String>| warnings.iter().any(|it| it.contains(words));
        self.until(node, async |api| Some(has_words(api.status().await.ok()?.warnings))).await;
    }

    /// Gives what the staged program was handed.
    async fn until_executed(&self, node: usize) -> serde_json::Value {
        self.until(node, async |_| Some(self.folder.path(&format!("ran{node}")).exists())).await;
        serde_json::from_str(&self.folder.read(&format!("handed{node}"))).unwrap()
    }
}

#[tokio::test]
async fn nodes_execute_their_staged_programs_at_the_switch_and_one_without_stays_a_witness() {
    let mut homes = Homes::new();
    (0..4).for_each(|node| homes.init(node));
    (0..4).for_each(|node| homes.start_staging(node));
    homes.decide(1).await;
    homes.stage(3);
    homes.until_switch(0, |it| it.is_some_and(|it| it.ready == [3])).await;
    let status = format!("status --node {}", homes.address(0));
    homes.folder.says(&status, 0, "needs at least 3 ready validators, and has 1");
    homes.shell("rm 3/staged/next");
    homes.until_switch(0, |it| it.is_none()).await;

    (0..3).for_each(|node| homes.stage(node));
    homes.until_warned(3, "1 more, such as [3]").await;
    let motion = homes.client(0).motions().await.unwrap().motions[0].id;
    for node in [1, 2] {
        let approve = format!("approve {motion} --key {node}/v.key --node {}", homes.address(0));
        homes.folder.run(&approve, 0);
    }
    for node in 0..3 {
        assert_eq!(homes.until_executed(node).await["ready_at"].as_u64().unwrap() % 64, 0);
        assert!(homes.folder.read(&format!("ran{node}")).contains(&homes.flags(node)));
    }

    let waits = async |homes: &Homes| {
        let wait = Some(Wait::Release { protocol: NEXT });
        homes.until(3, async |api| Some(api.status().await.ok()?.wait == wait)).await;
    };
    waits(&homes).await;
    homes.kill(3);
    homes.start_staging(3);
    waits(&homes).await;
    let left = homes.client(3);
    assert!(matches!(left.health().await.unwrap(), Health::Outdated { protocol: NEXT, .. }));
    assert_eq!(left.verdict(0, 2).await.unwrap_err().code(), Some(ErrorCode::CatchingUp));
    assert!(left.verdict(0, 1).await.unwrap().is_some());

    // This one passes its trial, and then cannot be executed. A closed connection must not end the node.
    homes.shell("ln -s /bin/sh shell");
    homes.stage_script(3, "./shell", "echo $PPID > pid3; rm shell");
    homes.until_logged(3, "cannot execute").await;
    homes.shell("kill -PIPE $(cat pid3)");
    homes.stage(3);
    assert!(homes.until_executed(3).await["ready_at"].is_null(), "it has restarted since");
}

#[tokio::test]
async fn a_staged_file_that_is_unfit_or_that_others_can_write_is_named_and_never_signalled() {
    let mut homes = Homes::new();
    homes.start_staging(0);
    homes.stage_as(0, true);
    homes.until_warned(0, "it has another executor than this node").await;
    let card = r#"{"protocol": 77, "messages": 9, "has_own_executor": false}"#;
    homes.folder.write("objects", format!("#!/bin/sh\necho '{card}'; echo error: no >&2; exit 2"));
    for (script, cause) in [
        ("echo text > .new", "it cannot be run"),
        ("install /bin/false .new", "it is no node of release 0.7.0 or later"),
        ("install ../../objects .new", "it has failed its trial (error: no)"),
        ("printf '#!/bin/sh\\ntouch tried\\n' > .new; chmod 757 .new", "other users can write"),
    ] {
        homes.shell(&format!("umask 022; cd 0/staged; {script}; mv .new next"));
        homes.until_warned(0, cause).await;
    }
    assert!(!homes.folder.path("tried").exists());
    assert!(!homes.folder.read("log0").contains("has passed its trial"));
}

#[tokio::test]
async fn a_trial_is_repeated_once_the_settings_have_changed() {
    let mut homes = Homes::new();
    homes.shell("chmod go-w . 0; touch node.toml");
    homes.stage_script(0, "/bin/sh", "! grep -q loglevel node.toml");
    homes.start_with(0, &["--config", "node.toml", "--staged", "0/staged"]);
    homes.until_logged(0, "has passed its trial").await;
    homes.shell("echo 'loglevel = 1' >> node.toml");
    homes.until_warned(0, "it has failed its trial").await;
    homes.until_logged(0, "no program is staged any more").await;
}

#[test]
fn this_program_passes_its_own_trial_and_changes_nothing() {
    let homes = Homes::new();
    let card = format!(r#"{{"protocol":{},"#, THIS_RELEASE.protocol);
    homes.folder.says(&format!("node {} --staging-trial", homes.flags(0)), 0, &card);
    assert!(!homes.folder.path("0/data").exists());
}

#[test]
fn the_flag_that_ran_an_earlier_release_is_refused_with_the_step_that_replaces_it() {
    let (homes, step) = (Homes::new(), "stop the node, replace the program and start it");
    homes.folder.write("node.toml", "previous = 'old'");
    for setting in ["--previous old", "--config node.toml"] {
        homes.folder.says(&format!("node {} {setting}", homes.flags(0)), 2, step);
    }
    assert!(!homes.folder.path("0/data").exists());
}

/// Node 0 has run, and its files now look as if the next release had used them.
async fn switched() -> Homes {
    let mut homes = Homes::new();
    homes.start_staging(0);
    homes.until(0, async |api| Some(api.status().await.is_ok())).await;
    homes.kill(0);
    let Release { protocol, messages } = THIS_RELEASE;
    let ours = format!("protocol-{protocol}-messages-{messages}");
    let rename = format!("mv $it ${{it%{ours}}}protocol-{NEXT}-messages-9");
    homes.shell(&format!("for it in 0/data/{ours} 0/*.{ours}; do {rename}; done"));
    homes
}

#[tokio::test]
async fn files_that_a_later_release_has_used_are_refused_or_passed_on_and_left_as_they_are() {
    let mut homes = switched().await;
    let node = format!("node {}", homes.flags(0));
    homes.shell("cp -a 0 before");
    homes.folder.says(&node, 3, "a later release has used 0/data");
    homes.shell("diff -r 0 before; rm -r 0/data");
    homes.folder.says(&node, 3, "or stage it (staged-releases has no program of it)");
    homes.stage(0);
    homes.start_staging(0);
    assert!(homes.until_executed(0).await["ready_at"].is_null());
    assert!(!homes.folder.path("0/data").exists());
}

#[tokio::test]
async fn a_stop_during_the_trial_at_a_start_is_not_forgotten() {
    let homes = switched().await;
    homes.stage_script(0, "/bin/sh", "kill -TERM $PPID; sleep 1");
    homes.folder.run(&format!("node {} --staged 0/staged", homes.flags(0)), 0);
    assert!(!homes.folder.path("ran0").exists(), "the next program has been started");
}

#[tokio::test]
async fn what_came_through_a_pipe_reaches_the_next_program() {
    let homes = switched().await;
    homes.stage(0);
    homes.shell("sed -i 's/exec sleep 300/:/' 0/staged/next");
    let node = format!("'{LATTICE}' node {} --config -", homes.flags(0));
    homes.shell(&format!("echo 'staged = \"0/staged\"' | {node} 2> log0"));
    assert_eq!(homes.until_executed(0).await["piped"]["-"], "staged = \"0/staged\"\n");
}

#[tokio::test]
#[ignore = "needs root"]
async fn as_root_a_node_executes_nothing_that_a_lesser_user_owns() {
    let homes = switched().await;
    homes.stage(0);
    homes.folder.write("script", "#!/bin/sh\ntouch ran\n");
    homes.shell("install script 0/staged/next");
    for owned in ["0/staged/next", "0/staged", "0"] {
        homes.shell(&format!("chown 64123 {owned}"));
        let node = format!("node {} --staged 0/staged", homes.flags(0));
        homes.folder.says(&node, 3, &format!("{owned} belongs to user 64123"));
        homes.shell(&format!("chown 0 {owned}"));
    }
    assert!(!homes.folder.path("ran").exists());
}
