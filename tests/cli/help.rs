use crate::Folder;

#[test]
fn every_command_has_examples_and_completes() {
    let folder = Folder::new();
    let (help, completions) = (folder.run("--help", 0), folder.run("completions bash", 0));
    let lines = help.lines().skip_while(|line| *line != "Commands:").skip(1);
    let commands = lines.map_while(|line| line.split_whitespace().next());
    let commands: Vec<_> = commands.filter(|&command| command != "help").collect();
    assert!(commands.contains(&"explain"), "{help}");
    for command in commands {
        folder.says(&format!("{command} --help"), 0, "Examples:");
        assert!(completions.contains(&format!("lattice,{command})")), "{command}");
    }
}
